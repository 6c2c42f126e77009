package browser

import (
	"os"
	"testing"
)

func TestASaleGoesFromSellerToBuyerToRegistrar(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-5")
	r.cadastre(t, "record", "create", "10.5.0.0/28", "netname=CAFE", "--key", m.file)
	r.cadastre(t, "route", "add", "10.5.0.0/24", "AS4200000005", "--key", m.file)
	seller, buyer := r.at(t, m), r.at(t, r.member(t, "SAMPLE-6"))

	seller.menu("Sell")
	seller.fill("Numbers", "10.5.0.0/24")
	seller.fill("Buyer", "SAMPLE-6")
	seller.choose("Evidence", writeFile(t, "contract.txt", []byte("The terms")))
	seller.press("Review the sale")
	seller.sees("Your decision is needed")
	seller.inspect("sale")
	seller.press("Drop*")
	seller.sees("SAMPLE-5", "SAMPLE-6", "What would be lost", "AS4200000005")
	seller.inspect("review-sale")
	seller.press("Sign")
	seller.sees("Signed, and not yet sent")
	seller.inspect("pass-on")

	buyer.menu("Sign")
	buyer.choose("Choose a draft", seller.download("Save as a file"))
	buyer.sees("SAMPLE-5", "What would be lost", m.key)
	if terms, err := os.ReadFile(buyer.download("Save document 1")); string(terms) != "The terms" {
		t.Errorf("the buyer reads %q: %v", terms, err)
	}
	buyer.press("Sign")
	signed := buyer.download("Save as a file")
	r.shows(t, "10.5.0.0/24", "SAMPLE-6", false)

	registrar := r.visit(t, "")
	registrar.openKeyFile(r.Keys.Registrars[0])
	registrar.menu("Sign")
	registrar.choose("Choose a draft", signed)
	registrar.signs()
	r.shows(t, "10.5.0.0/24", "SAMPLE-6", true)
	r.shows(t, "10.5.0.0/28", "CAFE", false)
}

func TestAWithdrawnSaleCannotBeApproved(t *testing.T) {
	r := shared(t)
	seller, buyer := r.at(t, r.member(t, "SAMPLE-7")), r.member(t, "SAMPLE-8")
	seller.press("Sell AS4200000007")
	seller.fill("Buyer", "SAMPLE-8")
	seller.press("Review the sale", "Sign")
	link := seller.value("Link")
	seller.press("Call this sale off", "Review the withdrawal")
	seller.signs()

	late := r.visit(t, link)
	late.choose("Choose a key file", buyer.file)
	late.sees("withdraws this transfer")
	late.press("Sign")
	link = late.value("Link")
	late.menu("My key")
	late.press("Close this key")
	late.openKeyFile(r.Keys.Registrars[0])
	late.menu("Sign")
	late.fill("Link to a draft", link)
	late.press("Open the link", "Sign")
	late.isAt("Refused")
	late.inspect("refused")
	r.shows(t, "AS4200000007", "SAMPLE-7", true)
}

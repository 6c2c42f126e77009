# GOEXPERIMENT=simd compiles the AVX-512 and AVX2 paths for signatures and hashes, which
# check a signature in a third of the time with AVX-512, and two thirds with AVX2. A plain
# `go build` leaves them out only because Go's simd package is still an experiment. Set it
# in every build: the programs fall back at run time on other processors, and give the
# same results. See journal/signatures.md and journal/sums.md.
GO      := GOEXPERIMENT=simd go
# Tables for a debugger take a tenth of the compiling, and a third of linking a program. Stack traces and profiles need none. The flags are
# exported so that tests, the programs that they build and lint share one cache. `install` and `dist` keep them for Linux.
NO_TABLES := -gcflags=all=-dwarf=false -ldflags=-w
USUAL_FLAGS := $(filter-out $(NO_TABLES),$(shell go env GOFLAGS))
export GOFLAGS := $(NO_TABLES) $(USUAL_FLAGS)
install dist: GOFLAGS := $(USUAL_FLAGS)
VERSION := $(shell sed -n 's/^const release = "\(.*\)"/\1/p' internal/cli/command/version.go)
COMMIT  := $(shell test -e .git && git describe --always --dirty --abbrev=12 --exclude '*' 2>/dev/null)
LDFLAGS := -X meridian.example/cadastre/internal/cli/command.commit=$(COMMIT)
RELEASE  = cadastre-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)
# Trustees and members also get `cadastre` for their laptops. Servers and drills are for Linux alone.
PORTS   := darwin-arm64 darwin-amd64 windows-amd64
FOR_PORT = CGO_ENABLED=0 GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*))
# What a release holds beside the programs. It is a list, so that stray files such as keys
# are never packed. The manual's tests check that it lacks no package and no link's target.
SOURCE  := README.md CHANGELOG.md KNOWN-ISSUES.md LICENSE Makefile go.mod go.sum .ci .gitattributes .gitignore .golangci.yml \
	docs journal examples deploy cmd internal interop recorder \
	api bases certificate checkpoint client entry history notice number receipt rules sig state trie trust verdict

LINT    := "$(CURDIR)/bin/golangci-lint" run --allow-parallel-runners
# The programs that check the page. They lie in bin, so that no release packs them.
NPM     := bin/npm/node_modules/.package-lock.json

.PHONY: page build install demo test test-all test-faults test-slow test-portable test-race test-interop enough-files dist $(PORTS:%=dist-%) \
	lint lint-plain lint-simd $(PORTS:%=lint-%) lint-js lint-interop lint-recorder lint-page

# The members' page is the client as WebAssembly. An overlay embeds it, so a plain `go build` has none, and never a stale one.
PAGE    := -overlay bin/page/overlay.json
page:
	GOOS= GOARCH= $(GO) run ./internal/web/build bin/page

build: page
	$(GO) build $(PAGE) -ldflags '$(LDFLAGS)' -o bin/ ./cmd/...

install: page
	$(GO) install $(PAGE) -ldflags '$(LDFLAGS)' ./cmd/...

demo: build
	bin/cadastre-drill demo

PACKAGES = $(or $(patsubst meridian.example/cadastre/%,./%,$(shell $(GO) list ./...)),$(error go list found no packages))
# Nearly every test of these packages runs a whole cluster, or a whole recovery. Elsewhere, testenv.Slow marks single tests.
SLOW    := ./internal/drill/rehearsal ./internal/incident/recovery ./internal/drill/model/modeltest ./internal/replay/worker \
	./internal/drill/promises ./internal/drill/simulation ./internal/incident/mentions
# These take longest at full size. They start first, so that none ends alone.
LONGEST := ./internal/incident/recovery ./internal/replay ./internal/drill/rehearsal ./internal/drill/model/modeltest
E2E      = $(filter-out ./internal/e2e/formats ./internal/e2e/manual,$(filter ./internal/e2e/%,$(PACKAGES)))
# The fault tests limit how long a cluster may stall, and bring their own load. They run alone,
# so that the other packages cannot starve them.
FAULTS  := ./internal/drill/faults
# Of the drill, which only tests the product, the quick tier has the demo and the reference model.
DRILL    = $(filter-out ./internal/drill/demo ./internal/drill/model,$(filter ./internal/drill/%,$(PACKAGES)))
QUICK    = $(filter-out $(SLOW) $(E2E) $(DRILL),$(PACKAGES))

# A slow package keeps eight cores busy. Two run at least, so that one computes while the other waits.
PACKAGES_AT_ONCE = $(shell n=$$(($$(nproc) / 8)); echo $$((n > 2 ? n : 2)))
# A quick package spends much of its time waiting, and keeps about one core busy.
QUICK_AT_ONCE = $(shell n=$$(($$(nproc) / 4)); echo $$((n > 4 ? n : 4)))
# The other builds' tests leave most of a large machine idle, so they run side by side.
TIERS_AT_ONCE = $(shell [ $$(nproc) -ge 16 ] && echo 2 || echo 1)
# The timeout only ends a package that hangs.
TIMEOUT  = $(shell [ $$(nproc) -ge 16 ] && echo 1h || echo 3h)
# The compiler and the linker live for seconds, so they need not collect garbage. The tests keep the collector as it is.
TOOLS    = -toolexec 'env GOGC=off GOMEMLIMIT=1GiB'
# Results are not cached, since the cache cannot see the programs that tests build. Lint runs vet.
TEST     = test $(TOOLS) -count=1 -vet=off -p $(PACKAGES_AT_ONCE) -timeout $(TIMEOUT)
# `go test -p` also limits the compilers, so the tests are compiled first, one package on each core. See journal/compile-time.md.
COMPILE  = GOMAXPROCS=1 $(GO) list -export -test -deps -p $$(nproc) $(TOOLS) >/dev/null

# The quick tier. It includes the demo, which robs and recovers a registry of real processes.
test: enough-files
	@$(COMPILE) $(QUICK)
	@$(GO) $(TEST) -p $(QUICK_AT_ONCE) -short $(QUICK)

# Every test, on the build that is released, and some again on other builds.
test-all: enough-files
	@$(MAKE) --no-print-directory test-faults
	@$(MAKE) --no-print-directory -j $(TIERS_AT_ONCE) test-portable test-race test-interop
	@$(MAKE) --no-print-directory test-slow

test-faults: enough-files
	$(GO) $(TEST) $(FAULTS)

# All but the fault tests, at full size.
test-slow: enough-files
	@$(COMPILE) ./...
	@$(GO) $(TEST) $(LONGEST) $(filter-out $(LONGEST) $(FAULTS),$(PACKAGES))

# Tests hold both ends of every link, and Go raises the soft limit on files by itself.
enough-files:
	@n=$$(ulimit -Hn); [ $$n = unlimited ] || [ $$n -ge 4096 ] || \
		{ echo "The tests run whole clusters, and need 4096 open files. Your hard limit (ulimit -Hn) is $$n: raise nofile in /etc/security/limits.conf, or with a container's --ulimit." >&2; exit 1; }

# The packages that have vector code, or lean on it, run again without it.
test-portable:
	go $(TEST) ./internal/replay/... ./internal/crypto/batch/... ./internal/crypto/multihash ./internal/crypto/merkle ./internal/store/archive/segment ./trie

test-race:
	@if [ "$$(go env CGO_ENABLED)" = 1 ] && command -v "$$(go env CC)" >/dev/null; then set -x; \
		$(GO) $(TEST) -race -run 'FastReplay|FailedRead|HugeChunks|EverySealIsChecked' ./internal/replay -histories 2; \
	else echo "Skipping the race detector, which needs cgo and a C compiler."; fi

test-interop: $(if $(shell command -v npm),$(NPM))
	cd interop && $(GO) $(TEST) ./...

lint:
	GOBIN="$(CURDIR)/bin" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
	@$(MAKE) --no-print-directory -j $(PACKAGES_AT_ONCE) lint-plain lint-simd $(PORTS:%=lint-%) lint-js lint-interop lint-recorder lint-page

# The vector code is only compiled under GOEXPERIMENT=simd, so both builds are checked.
lint-plain:
	go mod tidy -diff && go vet ./... && $(LINT) ./...

lint-simd:
	$(GO) vet ./... && GOEXPERIMENT=simd $(LINT) ./...

# The page's program, and the packages that have files for browsers alone.
lint-js:
	GOOS=js GOARCH=wasm $(LINT) --tests=false ./internal/web/wasm ./client/internal/transport ./internal/base/direct ./internal/base/durable

# This compiles the whole program for each system, and vets the packages that have files of their own for it.
BY_SYSTEM := ./internal/base/crash ./internal/base/durable ./internal/base/memory ./internal/base/spill ./internal/base/uncached \
	./internal/cli/console ./internal/crypto/keyfile
$(PORTS:%=lint-%): lint-%:
	$(FOR_PORT) $(GO) vet ./cmd/cadastre $(BY_SYSTEM)

lint-interop lint-recorder:
	cd $(@:lint-%=%) && go mod tidy -diff && go vet ./... && $(LINT) ./...

lint-page: $(NPM)
	$(dir $(NPM)).bin/tsc -p internal/web
	$(dir $(NPM)).bin/prettier --check internal/web/page

$(NPM): internal/web/package.json internal/web/package-lock.json
	mkdir -p bin/npm && cp $^ bin/npm && cd bin/npm && npm ci --ignore-scripts --no-audit --no-fund

dist: page $(PORTS:%=dist-%)
	rm -rf dist/$(RELEASE)
	CGO_ENABLED=0 $(GO) build $(PAGE) -trimpath -ldflags '$(LDFLAGS)' -o dist/$(RELEASE)/ ./cmd/...
	tar -cf - --exclude node_modules $(SOURCE) | tar -C dist/$(RELEASE) -xf -
	tar -C dist -czf dist/$(RELEASE).tar.gz $(RELEASE)
	cd dist && sha256sum $(RELEASE).tar.gz $(PORTS:%=cadastre-$(VERSION)-%.*) > cadastre-$(VERSION).sha256

$(PORTS:%=dist-%): GOFLAGS := $(NO_TABLES) $(USUAL_FLAGS)
$(PORTS:%=dist-%): NAME = cadastre-$(VERSION)-$*
$(PORTS:%=dist-%): dist-%: page
	rm -rf dist/$(NAME) dist/$(NAME).*
	$(FOR_PORT) $(GO) build $(PAGE) -trimpath -ldflags '-w $(LDFLAGS)' -o dist/$(NAME)/ ./cmd/cadastre
	cp -r README.md CHANGELOG.md KNOWN-ISSUES.md LICENSE docs dist/$(NAME)
	$(if $(filter windows-%,$*),$(GO) run .ci/zip.go dist/$(NAME) > dist/$(NAME).zip,tar -C dist -czf dist/$(NAME).tar.gz $(NAME))

package audit_test

import _ "meridian.example/cadastre/internal/drill/seeded/hashes"

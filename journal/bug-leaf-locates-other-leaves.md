# A leaf's key could track other trucks
Area: transport

**Found by** an independent model tester. `ping` and `status` with one truck's key gave another truck's address and state.

**Cause.** Lookups and status requests were open to every member.

**Fix.** Only [some members](../internal/network/transport/doc.go) may find a leaf.

**Cost.** A narrow client needs the address of any other leaf in its file.

**Tests.** `TestTruckKeysCannotLocateAnotherTruck` and `TestTruckKeyLearnsNothingOfAnotherTruck`.

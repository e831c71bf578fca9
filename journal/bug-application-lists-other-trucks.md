# One truck's application listed and reached the other trucks
Area: transport

**Found by** an independent model tester. If truck 7 held `maps/north/` and the others `maps/`, or if an earlier leaf held only `truck/7/`, `truck-7-app` got every truck's key, prefixes and address, and could connect to them.

**Cause.** A shared prefix counted as served only if the client's leaf had exactly the same string, and only the first holder of the client's own prefix was examined.
Each leaf then checked the client against its partial list, which lacks the client's own truck.

**Fix.** A client that is named after a leaf which holds all that it may read gets no other leaf, in the projection and in `MayLocate`. That rule does not depend on any other leaf's prefixes.
For other clients, a prefix is served if a rarer leaf covers the client's part of it, the first 16 holders are examined, and the holders of overlapping prefixes break a tie in rarity.
Without that last change, `maps/north/` was as rare as `truck/7/`, and every other application listed truck 7.
The first fix added those holders to the count. An independent model tester showed that two depots with `truck/` then made `truck/1/` as common as `maps/`.

Rarity ties in a fleet of two trucks. So if a client has several prefixes, few leaves overlap them and one holds them all, the projection uses the rule of `MayLocate` itself, and also keeps the depots.
The application of a removed truck had no leaf to serve its shared prefix, so it listed every truck. A client whose name ends in `-app`, and whose leaf is missing, now skips the prefixes that several leaves share, unless those leaves hold all that it reads.

**Limit.** After its truck's removal, an application with another name still lists the other trucks, and so does any if only one truck is left. Its grants alone are those of a client that has a reason to use them.

**Cost.** An application that is named after its leaf can no longer read from a second leaf with `--node`. A client with another name can.

**Tests.** `TestApplicationOfATruckLearnsOfNoOtherTruck`, `TestApplicationOfARemovedTruckLearnsOfNoOtherTruck` and `TestDepotsThatHoldEveryTruckMakeNoSharedPrefixRare`.

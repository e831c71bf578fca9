# Revoking a truck left its application's key valid
Area: operation

**Found by** an independent model tester, who followed the runbook and then deleted keys with the application's key from the truck.

**Cause.** An application is a member of its own, and neither the deployment guide nor the runbook mentioned it.

**Fix.** The guide creates that member under the truck's name, and the runbook removes both in one change. Nothing in the member list
links the two, so an operator who uses other names must still find them.

**Test.** `TestDeploymentAndRunbook` runs both pages, and checks that neither stolen key is a member.

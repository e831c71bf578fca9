#!/usr/bin/env python3
"""The revocation of a lease with 10,000 claims stops all other writes for several times the promised 50 ms.

With --control, the lease has 10,000 ordinary keys.
"""

from __future__ import annotations

from harness import *


def check() -> tuple[bool, str]:
    return run_load_case(start_load_cluster(), "claim-revocation")


run_case(check)

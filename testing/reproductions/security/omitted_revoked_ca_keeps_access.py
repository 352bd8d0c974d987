# Covered by: revoked_intermediate_outside_the_ca_file_revokes_the_cas_of_the_file_below_it
"""A client keeps its access if neither its chain nor the CA file has the revoked CA above its issuing CA.

The steps are those of revoked_ca_above_trusted_ca_keeps_access with --omit-policy-ca.
"""

import runpy
import sys
from pathlib import Path

import support  # noqa: F401  It takes the name of the result line from this script.

sys.argv.append("--omit-policy-ca")
runpy.run_path(str(Path(__file__).with_name("revoked_ca_above_trusted_ca_keeps_access.py")))

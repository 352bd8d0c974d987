# Expected failure: see journal/bugs/rollback/memory-image-of-holder-elects-peer.md.
"""`cluster recover` without --accept-data-loss loses a protected payment after the holder is reverted with its memory.

It runs reverted_holder_elects_peer.py, and stands in for a memory image by giving the restored marker a matching origin file.

Expected: the acknowledged balance, an error, or a new generation. Duration: about 20 s.
"""

import runpy
from pathlib import Path

import support  # noqa: F401  The result line takes its name from the script that imports this first.

runpy.run_path(str(Path(__file__).with_name("reverted_holder_elects_peer.py")), {"IS_MEMORY_IMAGE": True})

"""What a mount must support on the running kernel; docs/installation.md lists the releases."""

import mmap
import os
import re

RELEASE = tuple(int(number) for number in re.findall(r"\d+", os.uname().release)[:3])
HAS_SHARED_MAPPINGS = RELEASE >= (6, 8, 3) or any(
    RELEASE[:2] == first_release[:2] and RELEASE >= first_release
    for first_release in ((6, 6, 24), (6, 7, 12)))
HAS_NOAPPEND_FLAG = RELEASE >= (6, 9)
# The pages of a private mapping follow the file until they are written.
READ_MAPPING_FLAGS = mmap.MAP_SHARED if HAS_SHARED_MAPPINGS else mmap.MAP_PRIVATE

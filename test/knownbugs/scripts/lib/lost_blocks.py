"""Finds out whether overwritten blocks survive in a quarantine."""
import glob
import os
import re
import tarfile

from pair_harness import BLOCK_SIZE, make_block


def read_quarantined_ranges(node):
    """Yield the file name and the content of each range in node's quarantine."""
    for path in glob.glob(f"{node.data_directory}/metadata/quarantine/*.bin"):
        with open(path, "rb") as file:
            yield os.path.basename(path), file.read()
    for path in glob.glob(f"{node.data_directory}/metadata/quarantine/*.tar"):
        with tarfile.open(path) as archive:
            for member in archive:
                yield member.name, archive.extractfile(member).read()


def count_lost_blocks(pair, image_paths, version, indexes):
    """Return the number of indexes whose content of version is in none of image_paths, and in no quarantine."""
    lost_indexes = set(indexes)
    for path in image_paths:
        with open(path, "rb") as image:
            lost_indexes -= {i for i in indexes if os.pread(image.fileno(), BLOCK_SIZE, i * BLOCK_SIZE) == make_block(version, i)}
    for node in pair.nodes:
        for name, content in read_quarantined_ranges(node):
            first_index = int(re.search(r"offset-(\d+)", name)[1]) // BLOCK_SIZE
            for index, offset in enumerate(range(0, len(content), BLOCK_SIZE), first_index):
                if content[offset : offset + BLOCK_SIZE] == make_block(version, index):
                    lost_indexes.discard(index)
    return len(lost_indexes)

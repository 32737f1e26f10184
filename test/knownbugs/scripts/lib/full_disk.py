"""Steps of the scripts that fill a file system."""
import os

from pair_harness import BLOCK_SIZE, MIB


def fill_file_system(directory):
    """Allocate every free block of directory's file system to the file filler."""
    with open(f"{directory}/filler", "ab") as filler:
        for length in (MIB, BLOCK_SIZE):
            try:
                while True:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, length)
            except OSError:
                os.fsync(filler.fileno())


def get_allocated_mib(node):
    return os.stat(node.get_image_path()).st_blocks * 512 // MIB


def move_volume_directories(pair):
    """Replace each empty directory of images by a link to one outside the data directory's file system."""
    for node in pair.nodes:
        os.mkdir(image_directory := f"{pair.directory}/images-{node.name}")
        os.rmdir(f"{node.data_directory}/volumes")
        os.symlink(image_directory, f"{node.data_directory}/volumes")

"""Reads and corrupts the WAL files of a data directory. A position in a file is that of the first copy of its page."""

import os
import struct

FRAME_HEADER_BYTES = 56
PAGE_BYTES = 4096
SECTOR_BYTES = 512
TRAILER_BYTES = 8


def count_copies(path):
    """Returns 2 for a file that has each page twice, as from format version 6, and else 1."""
    with open(path, "rb") as file:
        pairs = iter(lambda: (file.read(PAGE_BYTES), file.read(PAGE_BYTES)), (b"", b""))
        return 2 if any(first == second and any(first) for first, second in pairs) else 1


def list_copy_positions(path, position):
    return [position + index * PAGE_BYTES for index in range(count_copies(path))]


def overwrite_copies(path, position, data):
    """Writes data over each copy of the bytes from position on."""
    copy_count = count_copies(path)
    with open(path, "r+b") as file:
        while data:
            length = PAGE_BYTES - position % PAGE_BYTES
            for index in range(copy_count):
                os.pwrite(file.fileno(), data[:length], position + index * PAGE_BYTES)
            position, data = position + length + (copy_count - 1) * PAGE_BYTES, data[length:]


def flip_bit_of_copies(path, position):
    overwrite_copies(path, position, bytes([path.read_bytes()[position] ^ 1]))


def read_stream(path):
    """Returns one copy of the file without the sector trailers, and the bytes that remain of each sector."""
    contents = path.read_bytes()
    page_positions = range(0, len(contents), count_copies(path) * PAGE_BYTES)
    contents = b"".join(contents[position : position + PAGE_BYTES] for position in page_positions)
    # A frame starts with the directory's magic number, and a trailer with half of it.
    trailer = contents[SECTOR_BYTES - TRAILER_BYTES : SECTOR_BYTES]
    has_trailers = count_copies(path) == 2 or (trailer[:4] == contents[:4] and trailer != contents[:8])
    payload_bytes = SECTOR_BYTES - TRAILER_BYTES * has_trailers
    sectors = (contents[start : start + payload_bytes] for start in range(0, len(contents), SECTOR_BYTES))
    return b"".join(sectors), payload_bytes


def get_file_position(stream_position, payload_bytes, copy_count):
    position = stream_position // payload_bytes * SECTOR_BYTES + stream_position % payload_bytes
    return position // PAGE_BYTES * copy_count * PAGE_BYTES + position % PAGE_BYTES


def get_stream_position(file_position, payload_bytes, copy_count):
    position = file_position // (copy_count * PAGE_BYTES) * PAGE_BYTES + file_position % PAGE_BYTES
    return position // SECTOR_BYTES * payload_bytes + position % SECTOR_BYTES


def list_frames(data_directory):
    """Returns (path, position in the file, bytes without trailers) of each frame that has records."""
    frames = []
    for path in sorted(data_directory.glob("*.wal")):
        (stream, payload_bytes), copy_count, position = read_stream(path), count_copies(path), 0
        while any(stream[:8]) and (position := stream.find(stream[:8], position)) >= 0:
            records_length = struct.unpack_from("<Q", stream, position + 40)[0]
            end_position = position + FRAME_HEADER_BYTES + records_length
            if records_length:
                file_position = get_file_position(position, payload_bytes, copy_count)
                frames.append((path, file_position, stream[position:end_position]))
            position = end_position
    return frames


def find_bytes(data_directory, pattern):
    """Returns (path, position in the file) of the first occurrence of pattern."""
    for path in sorted(data_directory.glob("*.wal")):
        stream, payload_bytes = read_stream(path)
        if pattern in stream:
            return path, get_file_position(stream.index(pattern), payload_bytes, count_copies(path))
    raise AssertionError(f"no WAL file in {data_directory} contains {pattern}")

"""Self-describing file content: every 8-byte word names the write that stored it.

A word is the write's ID XOR a pseudo-random pad indexed by offset, so a word at the wrong offset,
or with a flipped bit, decodes to an ID that no write has.
"""

import random
import struct

WORD_SIZE = 8
MAX_FILE_SIZE = 32 << 20
HOLE_ID = 0
GARBAGE_ID = -1
MAX_RUN_COUNT = 8192
RECORD_MAGIC = b"\xf3history"
RECORD_HEADER = struct.Struct("<8sQQ")  # RECORD_MAGIC, write ID, length with this header
PAD = random.Random(0).randbytes(MAX_FILE_SIZE)

Run = tuple[int, int, int]  # begin offset, end offset, write ID


def apply_pad(data: bytes, offset: int) -> bytes:
    pad = PAD[offset:offset + len(data)]
    return (int.from_bytes(data, "little") ^ int.from_bytes(pad, "little")).to_bytes(
        len(data), "little")


def encode_block(write_id: int, offset: int, length: int) -> bytes:
    """Return what write `write_id` stores at `offset`, a multiple of WORD_SIZE."""
    words = write_id.to_bytes(WORD_SIZE, "little") * (length // WORD_SIZE + 1)
    return apply_pad(words[:length], offset)


def find_run_end(data: bytes, begin: int) -> int:
    """Return the offset of the first word after `begin` that differs from the one at `begin`."""
    end, step, growing = begin + WORD_SIZE, WORD_SIZE, True
    while step >= WORD_SIZE:
        if data.startswith(data[begin:begin + step], end):
            end += step
            step = step * 2 if growing else step // 2
        else:
            step, growing = step // 2, False
    return end


def decode_blocks(data: bytes, offset: int) -> list[Run]:
    """Split `data`, read at `offset`, into maximal runs of one write ID or of zeros."""
    words = apply_pad(data, offset)
    runs: list[Run] = []
    begin = 0
    while begin < len(data):
        if len(data) - begin < WORD_SIZE or len(runs) == MAX_RUN_COUNT:
            end, write_id = len(data), GARBAGE_ID
        elif data.startswith(bytes(WORD_SIZE), begin):
            end, write_id = find_run_end(data, begin), HOLE_ID
        else:
            end = find_run_end(words, begin)
            write_id = int.from_bytes(words[begin:begin + WORD_SIZE], "little") or GARBAGE_ID
        runs.append((offset + begin, offset + end, write_id))
        begin = end
    return runs


def encode_record(write_id: int, length: int) -> bytes:
    """Return what append `write_id` stores; it does not depend on the offset."""
    return (RECORD_HEADER.pack(RECORD_MAGIC, write_id, length)
            + encode_block(write_id, 0, length - RECORD_HEADER.size))


def decode_records(data: bytes, offset: int) -> list[Run]:
    """Split `data`, read from `offset` to the end of the file, into whole appended records.

    A partial record at either end is omitted. The first wrong byte ends the list with GARBAGE_ID.
    """
    runs: list[Run] = []
    begin = data.find(RECORD_MAGIC) if offset else 0
    while 0 <= begin <= len(data) - RECORD_HEADER.size:
        _, write_id, length = RECORD_HEADER.unpack_from(data, begin)
        if not (RECORD_HEADER.size <= length <= MAX_FILE_SIZE
                and encode_record(write_id, length).startswith(data[begin:begin + length])):
            return runs + [(offset + begin, offset + len(data), GARBAGE_ID)]
        if begin + length <= len(data):
            runs.append((offset + begin, offset + begin + length, write_id))
        begin += length
    return runs

"""A file of records with a header. The data set opens it once, and seeks before each read."""

import os
import struct

import torch
from _pieces import linear, make

RECORD = 2048


class Records:
    def __init__(self, path, positional):
        self.file, self.positional = open(path, "rb"), positional
        (self.count,) = struct.unpack("q", self.file.read(8))

    def __len__(self):
        return self.count

    def __getitem__(self, index):
        if self.positional:
            data = os.pread(self.file.fileno(), RECORD, 8 + index * RECORD)
        else:
            self.file.seek(8 + index * RECORD)
            data = self.file.read(RECORD)
        x = torch.frombuffer(bytearray(data), dtype=torch.float32)[-8:]
        return x, x.sin()


def job(path, positional, steps=10):
    return make([linear, linear], steps, dataset=Records(path, positional))

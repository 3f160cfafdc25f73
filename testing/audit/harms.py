"""What can befall one file. Unless it is given a place, a harm draws one from what was written."""


def written(path):
    return len(path.read_bytes().rstrip(b"\0"))  # logs are allocated ahead


def flip(path, dice, at=None):
    if length := written(path):
        at = dice.randrange(length) if at is None else at
        with open(path, "r+b") as file:
            file.seek(at)
            byte = file.read(1)[0]
            file.seek(at)
            file.write(bytes([byte ^ 1 << dice.randrange(8)]))


def truncate(path, dice, at=None):
    if length := written(path):
        with open(path, "r+b") as file:
            file.truncate(dice.randrange(length) if at is None else at)


def delete(path, dice, at=None):
    path.unlink()


HARMS = (flip, truncate, delete)

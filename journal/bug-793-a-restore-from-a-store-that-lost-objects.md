# Bug 793: a restore took a garbled upload for a sound version

Status: fixed. Found by storms of restores 22, 26 and 33. The new group listed objects that nothing could make.

**Cause.** A voucher is written before its upload, so a garbled upload has one too. An earlier fix, for seed 21, only checked that it existed.

**Fix.** A version counts only if it has its voucher's digest. Otherwise the object is refilled, or named as missing.

**Test.** `testing/reproductions/sources/garbled_upload_with_a_voucher.py`.

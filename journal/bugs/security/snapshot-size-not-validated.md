# A snapshot could have any size

**Found by** an independent model tester.

**Symptom.** A clone of 1 byte was healthy, and no host accepted it.

**Cause.** Nobody checked the size in a seal.

**Fix.** The order sets it, and the controller records only a valid size. A snapshot that 3.0.0 recorded with an invalid one cannot be cloned or exported. A fill's offset is checked too.

**Test.** `CutWithAnotherSizeIsNotRecorded`.

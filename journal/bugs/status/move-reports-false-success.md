# `volume move --wait` succeeded with the replica on its old server

**Found by** a second independent model tester of the operator's tools.

**Symptom.** After the target died, the volume was copied onto the disk that it was to leave.

**Cause.** Placement allowed that disk, and the command waited only for a healthy volume.

**Fix.** That disk is excluded. Without another one, the move is cancelled, and the command fails if the result is not the requested one.

**First attempt.** It cancelled only a move whose replacement had never been complete. Two simulator seeds then found layouts that never healed.

**Test.** `test_move_whose_only_target_dies_is_cancelled_and_fails` in tests/integration/repairs/test_repair_progress.py, which fails at da9f91e.

"""Measures the highest rate at which a cluster serves a load's mix of volumes and requests."""

import time

from .load import Load, RateMeter

# The backlog that keeps the bottleneck busy, as the time that serving it takes.
BACKLOG_SECONDS = 0.1
CONTROL_INTERVAL_SECONDS = 0.1
CORRECTION_SECONDS = 0.4  # An error of the backlog is corrected within about this time.
SMOOTHING_FACTOR = 0.2
MIN_RATE = 100


class BacklogController:
    """Adjusts the rate of an open loop so that a short backlog stands.

    A closed loop per volume would shift the traffic to the volumes with spare capacity. Here the mix stays as
    it is, so the completed rate is that at which the first resource saturates.
    """

    def __init__(self, load: Load, initial_rate: float = 1000) -> None:
        self._load = load
        self._completed_iops = initial_rate

    def run(self, max_seconds: float, max_write_count: float = float("inf")) -> float:
        """Returns the mean of the completed requests per second."""
        total_meter = RateMeter(self._load)
        status = self._load.get_status()
        end_seconds = status["elapsed_seconds"] + max_seconds
        end_write_count = status["total"]["write"]["count"] + max_write_count
        while status["elapsed_seconds"] < end_seconds and status["total"]["write"]["count"] < end_write_count:
            backlog_error = BACKLOG_SECONDS * self._completed_iops - status["outstanding_count"]
            self._load.set_rate(max(MIN_RATE, self._completed_iops + backlog_error / CORRECTION_SECONDS))
            meter = RateMeter(self._load)
            time.sleep(CONTROL_INTERVAL_SECONDS)
            status = self._load.get_status()
            # Without a backlog, the completed rate is only a lower bound, and is taken at once.
            iops = meter.measure_completed_iops()
            is_underloaded = status["outstanding_count"] < BACKLOG_SECONDS * iops / 4
            weight = 1 if is_underloaded else SMOOTHING_FACTOR
            self._completed_iops += weight * (iops - self._completed_iops)
        return total_meter.measure_completed_iops()

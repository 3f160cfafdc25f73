import contextlib
import os
import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

import scratch
from cores import Cores
from scheduler import Job, Needs, Scheduler


def cores_of(count, confines=True):
    with patch("os.sched_getaffinity", return_value=set(range(count))):
        return Cores(confines)


class Tests(unittest.TestCase):
    def test_jobs_have_only_the_shared_cores_in_common(self):
        cores = cores_of(32)
        first, second = (set(cores.usable_with(cores.take(count))) for count in (1, 3))
        self.assertEqual((len(first), len(second), first & second), (5, 7, {0, 1, 2, 3}))

    def test_nothing_is_confined_on_a_small_machine_or_one_with_other_work(self):
        for cores in cores_of(2), cores_of(32, confines=False):
            self.assertEqual(cores.free, cores.all)
            self.assertEqual(cores.usable_with(cores.take(1)), cores.all)

    def test_the_heaviest_job_fits_on_any_machine(self):
        for cores in map(cores_of, range(1, 65)):
            self.assertIn(cores.wanted_for(1000), range(1, len(cores.free) + 1))

    def test_a_case_about_disks_is_not_put_in_memory(self):
        with patch("tempfile.gettempdir", return_value="/tmp"), patch("scratch.memory_will_do"):
            for job, parent in ("process_tests disks::a", "/tmp"), ("process_tests feed::a", scratch.MEMORY):
                with scratch.scratch_for(job) as folder:
                    self.assertEqual(os.path.dirname(folder), parent)

    def test_every_job_runs_and_leaves_nothing_held(self):
        with tempfile.TemporaryDirectory() as logs, contextlib.closing(Scheduler(confines=True)) as scheduler:
            free = sorted(scheduler.cores.free)
            for n, needs in enumerate([*Needs] * 3):
                command = ["sh", "-c", f'echo "$TMPDIR"; touch "$TMPDIR/left"; exit {n % 2}']
                scheduler.add(Job(str(n), command, Path(logs, str(n)), needs=needs))
            ended = {int(it.job.name): it for it in scheduler.run()}
            self.assertEqual([ended[n].succeeded for n in range(9)], [n % 2 == 0 for n in range(9)])
            self.assertFalse(any(os.path.exists(it.job.log.read_text().strip()) for it in ended.values()))
            self.assertEqual(sorted(scheduler.cores.free), free)


unittest.main()

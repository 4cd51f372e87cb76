"""A call's effects on folders and mapped files reach its program, or the call fails."""

import configparser
import contextlib
import ctypes
import errno
import functools
import glob
import importlib.util
import operator
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from allot import AllotError, Executor, TaskRequest
from tests.test_executor import PATIENCE_S
from tests.test_shared_processes import SharingTestCase


def remembers_misses(folder: Path) -> bool:
    (path := folder / "missing").exists()
    how = struct.pack("3Q", os.O_PATH, 0, 32)
    ctypes.CDLL(None, use_errno=True).syscall(437, 0, bytes(path), how, len(how))
    return ctypes.get_errno() == errno.ENOENT


class SurroundingsTest(SharingTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(contextlib.chdir(self.scratch))
        Path("data").mkdir()
        Path("data/a").write_text("3")

    def test_a_relative_cwd_starts_from_the_programs_folder(self) -> None:
        executor = self.executor(cwd="data")
        os.chdir("data")
        self.assertEqual(executor.submit(Path("a").read_text).result(PATIENCE_S), "3")

    def test_a_throwaway_file_is_the_calls_own(self) -> None:
        def through_a_file(text: str) -> str:
            (own := Path("input")).write_text(text)
            time.sleep(0.1)
            try:
                return own.read_text()
            finally:
                own.unlink()

        Path("input").write_text("the user's")
        executor = self.executor()
        futures = [executor.submit(through_a_file, text) for text in "abcdef"]
        self.assertEqual([each.result(PATIENCE_S) for each in futures], list("abcdef"))
        self.assertEqual(Path("input").read_text(), "the user's")

    def test_the_working_folder_hides_no_module(self) -> None:
        Path("colorsys.py").write_text("raise OSError")
        found = self.executor().submit(lambda: __import__("colorsys").ONE_THIRD)
        self.assertEqual(found.result(PATIENCE_S), 1 / 3)

    def test_a_call_fails_if_it_needs_its_programs_folder(self) -> None:
        def tidy() -> list[str]:
            (own := Path("own")).touch()
            names = [each.name for each in Path().iterdir()]
            own.unlink()
            Path(tempfile.gettempdir(), "left").touch()
            return names

        needy: list[Any] = [Path("model").touch, lambda: glob.glob("data/*")]  # noqa: PTH207
        needy.append(lambda: list(Path.cwd().glob("data/*")))
        needy += Path("../model").touch, lambda: glob.glob("../data/*")  # noqa: PTH207
        executor = self.executor()
        self.assertEqual(executor.submit(tidy).result(PATIENCE_S), ["own"])
        for future in map(executor.submit, needy):
            with self.assertRaisesRegex(AllotError, f"empty one and not {Path.cwd()};"):
                future.result(PATIENCE_S)

    def test_in_a_map_it_is_the_call_that_leaves_a_file_that_fails(self) -> None:
        def write(path: str, item: int) -> int:
            if item % 7 == 0:
                Path(path).touch()
            if item % 7 == 0 and item < 490:
                Path(path).unlink()
            return item

        for path in "left", "../left":
            values = self.executor().map(write, [path] * 500, range(500))
            self.assertEqual([next(values) for _ in range(490)], list(range(490)))
            self.assertRaisesRegex(AllotError, "left left in", next, values)

    def test_so_does_one_that_only_asks_for_a_file_there(self) -> None:
        def asks(name: str) -> list[Any]:
            return [
                Path(name).exists,
                lambda: Path(name).unlink(missing_ok=True),
                lambda: os.access(name, os.R_OK),
                functools.partial(os.path.lexists, f"../{self.scratch.name}/{name}"),
                lambda: configparser.ConfigParser().read(name),
                lambda: os.system(f"[ -f {name} ]") == 0,
                lambda: subprocess.getoutput(f"cat {name}* 2>/dev/null"),
            ]

        executor = self.executor()
        for future in map(executor.submit, asks("data/none")):
            self.assertFalse(future.result(PATIENCE_S))
        for ask in asks("data/a"):
            with self.assertRaisesRegex(AllotError, "looked for data/a in its working folder"):
                executor.submit(ask).result(PATIENCE_S)
        names = [*map(str, range(500)), "data/a"]
        search = executor.submit(lambda: any(map(os.path.exists, names)))
        self.assertRaises(AllotError, search.result, PATIENCE_S)
        values = executor.map(os.path.exists, ["none", "data/a"] * 40)
        self.assertFalse(next(values))
        self.assertRaises(AllotError, next, values)

    def test_and_one_whose_child_lists_it(self) -> None:
        def with_its_own_files() -> None:
            subprocess.run([sys.executable, "-c", "import json"], check=True)
            Path("own/data").mkdir(parents=True)
            Path("own/data/a").touch()
            shutil.copytree("own", "copy")
            subprocess.run("ls; rm -r copy", shell=True, check=True, stdout=subprocess.DEVNULL)
            shutil.rmtree("own")

        if os.statvfs(self.folder).f_flag & (os.ST_NOATIME | os.ST_NODIRATIME):
            self.skipTest("it needs times of access")
        executor = self.executor()
        executor.submit(with_its_own_files).result(PATIENCE_S)
        listing = executor.submit(subprocess.check_output, ["ls"])
        self.assertRaisesRegex(AllotError, "in its working folder", listing.result, PATIENCE_S)

    def test_and_one_whose_child_or_c_library_asks_for_a_file_there(self) -> None:
        def asks(name: str) -> list[Any]:
            return [
                lambda: subprocess.call(["perl", "-e", f"exit !-e '{name}'"]),
                lambda: -ctypes.CDLL(None).access(name.encode(), 0),
            ]

        if not remembers_misses(self.folder):
            self.skipTest("it needs Linux 5.12, and a file system that caches missing names")
        executor = self.executor()
        for ask in asks("none/a"):
            self.assertEqual(executor.submit(ask).result(PATIENCE_S), 1)
        for ask in asks("data/a"):
            with self.assertRaisesRegex(AllotError, "looked for data in its working folder"):
                executor.submit(ask).result(PATIENCE_S)
            self.assertRaises(AllotError, next, executor.map(operator.call, [ask, int] * 40))

    @unittest.expectedFailure  # Linux remembers a name that was removed as one that was missed.
    def test_but_none_whose_child_only_has_a_throwaway_of_the_same_name(self) -> None:
        if not remembers_misses(self.folder):
            self.skipTest("it needs Linux 5.12, and a file system that caches missing names")
        Path("scrap").touch()
        future = self.executor().submit(os.system, "echo >scrap; rm scrap")
        self.assertIsNone(future.exception(PATIENCE_S))

    @unittest.expectedFailure  # Only the names of the program's own folder go with a task.
    def test_a_child_is_also_refused_for_a_file_above_it(self) -> None:
        Path("settings").touch()
        os.chdir("data")
        future = self.executor().submit(subprocess.call, ["perl", "-e", "exit !-e '../settings'"])
        self.assertRaises(AllotError, future.result, PATIENCE_S)

    @unittest.skipUnless(importlib.util.find_spec("numpy"), "it needs NumPy")
    def test_a_write_to_a_mapped_file_fails(self) -> None:
        import numpy as np

        def put(array: Any) -> None:
            array[0] = 1

        executor, mapped = self.executor(), np.memmap("out", float, "w+", shape=8)
        mapped[:] = 2
        for array in mapped, mapped[::2], np.asarray(mapped)[1:]:
            self.assertEqual(executor.submit(sum, array).result(PATIENCE_S), 2 * len(array))
            for call in (put, array), (lambda held=array: put(held),):
                self.assertRaisesRegex(ValueError, "read-only", executor.submit(*call).result)
            self.assertRaisesRegex(ValueError, "read-only", list, executor.map(put, [array]))
        self.assertTrue(mapped.flags.writeable)
        for private in np.memmap("out", float, "c"), mapped.copy(), mapped + 1:
            self.assertIsNone(executor.submit(put, private).result(PATIENCE_S))

    @unittest.skipUnless(importlib.util.find_spec("numpy"), "it needs NumPy")
    def test_so_does_one_that_does_not_ask_whether_it_may(self) -> None:
        import numpy as np

        def add(array: Any) -> None:
            # As PyTorch does, and np.add.at in some versions.
            ctypes.memset(array.ctypes.data, 1, 8)

        executor, mapped = self.executor(), np.memmap("out", float, "w+", shape=8)
        for call in (add, mapped), (lambda: add(mapped[::2]),):
            self.assertRaisesRegex(AllotError, "shared memmap", executor.submit(*call).result)
        self.assertRaisesRegex(AllotError, "shared memmap", list, executor.map(add, [mapped]))

    @unittest.skipUnless(importlib.util.find_spec("torch"), "it needs PyTorch")
    def test_and_one_to_a_shared_tensor(self) -> None:
        torch, np = map(importlib.import_module, ("torch", "numpy"))
        mapped = np.memmap("out", float, "w+", shape=8)
        executor = self.executor()
        for shared in torch.zeros(8).share_memory_(), torch.from_numpy(mapped):
            self.assertEqual(executor.submit(sum, shared).result(PATIENCE_S), 0)
            future = executor.submit(lambda tensor: tensor.numpy().fill(1), shared)
            self.assertRaisesRegex(AllotError, "shared Tensor", future.result, PATIENCE_S)
        for private in torch.zeros(8), torch.from_numpy(mapped.copy()), torch.eye(2).to_sparse():
            executor.submit(lambda tensor: tensor.mul_(2).sum(), private).result(PATIENCE_S)

    def test_a_preloaded_pytorch_is_seeded_again_for_each_call(self) -> None:
        Path("torch").mkdir()
        Path("torch/__init__.py").write_text("from torch import random")
        Path("torch/random.py").write_text(
            "import os\nclass Generator:\n def seed(self): self.state = os.urandom(8)\n"
            "(default_generator := Generator()).seed()"
        )
        # A warm interpreter does not trust files that are this new.
        time.sleep(2.1)
        tasks = TaskRequest("batch", near="torch", env={"PYTHONPATH": str(self.scratch)})
        with Executor(tasks, self.client, preload=["torch"]) as executor:
            state = "__import__('torch').random.default_generator.state"
            states = {executor.submit(eval, state).result(PATIENCE_S) for _ in range(8)}
        self.assertEqual(len(states), 8)

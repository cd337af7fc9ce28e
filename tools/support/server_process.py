"""The base of the third-party servers that tests and tools run."""

from abc import ABC, abstractmethod
from typing import Self


class ServerProcess(ABC):
    """A context manager that also stops the server if its start fails."""

    @abstractmethod
    def start(self) -> None: ...

    @abstractmethod
    def stop(self) -> None: ...

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

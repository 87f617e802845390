"""A client of Torpor. Begin with `Client`, or with `AsyncClient` under asyncio."""

from . import models
from ._api import AsyncAPI
from ._client import AsyncClient
from ._errors import AgentError, RollbackError, TorporError
from ._files import Entry
from ._process import AsyncProcess, Output, Result
from ._session import AsyncSession
from ._sync import API, Client, Process, Session

__all__ = [
    "API",
    "AgentError",
    "AsyncAPI",
    "AsyncClient",
    "AsyncProcess",
    "AsyncSession",
    "Client",
    "Entry",
    "Output",
    "Process",
    "Result",
    "RollbackError",
    "Session",
    "TorporError",
    "models",
]

import pytest

from .planted_run import PlantedRun


@pytest.fixture
def run():
    return PlantedRun()


@pytest.fixture(params=[0, 1], ids=["at_limit", "over_limit"])
def excess(request):
    return request.param

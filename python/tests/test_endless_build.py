"""The build of an environment that would never end."""

from pathlib import Path

from test_requirements import source_of_friction


def test_a_build_that_never_ends_fails_the_run(scene, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(scene.folder / "cache"))
    monkeypatch.setenv("LEDGERLINE_BUILD_SECONDS", "5")
    source_of_friction("def build_wheel(*_): __import__('threading').Event().wait()")
    Path("model.py").write_text("import friction")
    said = scene.command("run", "--out", "out", "--requirements", "requirements.txt", "model.py", code=1)
    assert "can't build" in said and "has not ended after 5 s" in said and "LEDGERLINE_BUILD_SECONDS" in said

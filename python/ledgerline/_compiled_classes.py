"""What the classes that Numba's `jitclass` compiles have in them."""

from typing import Any

_PLAIN = ("Boolean", "Integer", "Float", "Complex", "Array")


def methods(kind: type) -> list[tuple[str, object]]:
    """The methods and properties of such a class, or of the class of its objects, with their names."""
    if (compiled := _numbas_type(kind)) is None:
        return []
    properties = [(name, method) for name, both in compiled.jit_props.items() for method in both.values()]
    return [*compiled.jit_methods.items(), *compiled.jit_static_methods.items(), *properties]


def fields(value: object) -> dict[str, bool]:
    """An object's, and whether each is a number or an array. To look at any other before it is set may crash."""
    kinds = getattr(_numbas_type(type(value)), "struct", {})
    return {name: type(kind).__name__ in _PLAIN for name, kind in kinds.items()}


def _numbas_type(kind: type) -> Any:
    compiled = vars(kind).get("class_type", vars(kind).get("_numba_type_"))
    return compiled if hasattr(compiled, "jit_methods") else None

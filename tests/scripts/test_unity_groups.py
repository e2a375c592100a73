"""Two sources share a translation unit only if neither can change the meaning of the other."""

import pytest

from run_clang_tidy import check_unit
from unity_groups import Source, partition_sources


def wrap(local_code="", public_code="", includes=""):
    return f"{includes}\nnamespace a::b {{\nnamespace {{\n{local_code}\n}}\n{public_code}\n}}\n"


def write_sources(directory, texts):
    paths = [directory / f"{index}.cpp" for index in range(len(texts))]
    for path, text in zip(paths, texts):
        path.write_text(text)
    return paths


def count_groups(directory, *texts, max_token_count=1000):
    sources = [Source(path, (directory,)) for path in write_sources(directory, texts)]
    return len(partition_sources(sources, max_token_count))


@pytest.mark.parametrize(
    "first",
    [
        wrap("int scale(int value) { return value; }"),
        wrap("std::map<int, Row> scale(int value) try { return {}; } catch (...) { throw; }"),
        wrap("template <typename T, bool flag = true>\nauto scale(T value) -> T { return value; }"),
        wrap("[[nodiscard]] const Row& scale(Row row = {}) noexcept { return row; }"),
        wrap("constexpr auto scale = [](int value) { return value; };"),
        wrap("constexpr int other = 1, scale = 2;"),
        wrap("constexpr std::array<int, 2> other{1, 2}, scale{3, 4};"),
        wrap("struct scale final : Base { int member; };"),
        wrap("enum Kind { other, scale };"),
        wrap("enum class scale : int { other };"),
        wrap("using scale = int;"),
        wrap("using other::scale;"),
        wrap("""const char* text = R"x(})" {)x"; char brace = '{'; /* { */ int scale = 1'000;"""),
        wrap(public_code="static int scale(int value) { return value; }"),
        wrap(public_code="constexpr int scale = 1;"),
    ],
)
@pytest.mark.parametrize("use", ["scale(1)", "b::scale(1)"])
def test_use_of_a_local_name_separates_sources(tmp_path, first, use):
    user = wrap(public_code=f"int run() {{ return {use}; }}")
    assert count_groups(tmp_path, first, user) == 2
    assert count_groups(tmp_path, user, first) == 2
    assert count_groups(tmp_path, first, wrap(public_code="int run() { return 1; }")) == 1


@pytest.mark.parametrize(
    "first",
    [
        wrap("using namespace other;"),
        wrap("using enum Kind;"),
        wrap("bool operator<(const Row& left, const Row& right) { return false; }"),
        wrap("void to_json(Json& object, const Row& row) {}"),
        wrap(public_code="[[gnu::flatten]] void run() {}"),
        wrap(includes="#define LIMIT 1"),
    ],
)
def test_declaration_that_applies_without_its_name_separates_sources(tmp_path, first):
    assert count_groups(tmp_path, first, wrap()) == 2


def test_local_overload_of_a_name_in_a_later_header_separates_sources(tmp_path):
    (tmp_path / "outer.hpp").write_text('#include "inner.hpp"\n')
    (tmp_path / "inner.hpp").write_text("namespace a { double scale(double value); }\n")
    first = wrap("int scale(int value) { return value; }")
    assert count_groups(tmp_path, first, wrap(includes='#include "outer.hpp"')) == 2


def test_members_comments_and_other_namespaces_do_not_separate_sources(tmp_path):
    user = wrap(public_code='int run() { return x.scale + y->scale + c::scale("scale"); } // scale')
    assert count_groups(tmp_path, wrap("int scale = 1;"), user) == 1


def test_only_identical_aliases_are_shared(tmp_path):
    assert count_groups(tmp_path, wrap("using Id = int;"), wrap("using Id = int;")) == 1
    assert count_groups(tmp_path, wrap("using Id = int;"), wrap("using Id = long;")) == 2


def test_token_count_limits_a_group(tmp_path):
    assert count_groups(tmp_path, *["int run() {}"] * 5, max_token_count=12) == 3


@pytest.mark.parametrize(
    ("second", "expected"),
    [
        ("\nint* pointer = 0;\n", "1.cpp:2:16: error: use nullptr"),
        ("\nint BadName = 0;\n", "1.cpp:2:5: error: invalid case style"),
        ("constexpr int unused = 1;\n", "1.cpp:1:15: error: unused variable"),
        ("using a::value;\n", "1.cpp: error: the using-declaration of `value` is unused"),
        ("int number = 0;\n", None),
    ],
)
def test_lint_of_a_group_names_the_source(tmp_path, second, expected):
    first = "namespace a {\nint value = 0;\n}\nusing a::value;\nint get_value() { return value; }\n"
    unit = tmp_path / "unity.cxx"
    unit.write_text("".join(f'#include "{p}"\n' for p in write_sources(tmp_path, [first, second])))
    command = f"c++ -Wall -Wno-error -c {unit}"
    diagnostics = check_unit({"directory": str(tmp_path), "file": str(unit), "command": command})
    assert expected in diagnostics if expected else diagnostics == ""

"""Partitions each target's C++ sources into groups that can share one translation unit.

Reads lines of `target;source;source...` and prints the CMake commands that assign the groups.
Sources of different lines never share a group.

In a shared translation unit, a file sees the file-local names of the files before it. That can
silently select another overload or hide an outer name. Two files therefore share a group only if
neither uses a file-local name of the other. See journal/build-time.md.
"""

import argparse
import functools
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

TOKEN_PATTERN = re.compile(
    r"""
    //[^\n]* | /\*.*?\*/ | ^[ \t]*\#(?:\\\n|[^\n])*
    | R"(?P<delimiter>\w*)\(.*?\)(?P=delimiter)" | "(?:\\.|[^"\\])*" | '(?:\\.|[^'\\])*'
    | \d[\w.']*
    | (?P<token> \w+ | :: | -> | \S )
    """,
    re.VERBOSE | re.DOTALL | re.MULTILINE,
)
INCLUDE_PATTERN = re.compile(r'^#include "([^"]+)"', re.MULTILINE)
# These affect later files without a name that those files would have to use.
DIRECTIVE_PATTERN = re.compile(r"^[ \t]*#[ \t]*(define|undef|pragma)\b", re.MULTILINE)
IMPLICITLY_CALLED_NAMES = {"operator", "hash_value", "to_json", "from_json", "PrintTo", "swap"}
# The tokens that can follow the name in a declaration.
DECLARATOR_ENDS = {"(", "{", "[", "=", ";", ":", ",", "final"}
KEYWORDS = {"const", "noexcept", "final", "try", "decltype", "requires", "bool", "double", "void"}
LOCAL_SPECIFIERS = {"static", "inline", "constexpr", "template"}

# The innermost qualifier, which is empty for an unqualified name, and the name.
QualifiedName = tuple[str, str]


@dataclass
class Statement:
    """A declaration at namespace scope, without the contents of its brackets."""

    namespaces: tuple[str, ...]  # The enclosing blocks; "" is an anonymous namespace.
    tokens: list[str] = field(default_factory=list)

    def get_namespace_names(self) -> list[str]:
        return [name for block in self.namespaces for name in block.split("::") if name]

    def is_file_local(self) -> bool:
        is_function = "(" in self.tokens and "=" not in self.tokens and "{" in self.tokens
        return "" in self.namespaces or not is_function or bool(LOCAL_SPECIFIERS & {*self.tokens})

    def get_declared_names(self) -> set[str]:
        tokens = self.tokens
        if "operator" in tokens:
            return set() if tokens[tokens.index("operator") - 1] == "::" else {"operator"}
        if tokens[0] == "using" and "=" not in tokens:
            return {tokens[-2]}
        names = set()
        angle_depth = 0
        is_past_first_name = False
        for previous, token, following in zip(["", *tokens], tokens, tokens[1:]):
            angle_depth += (token == "<") - (token == ">")
            is_past_first_name |= token in ("=", ":", "->")
            if is_past_first_name:
                is_declarator = previous == "," and following in ("=", "{", ";")
            else:
                # A name without a preceding type is a macro call, such as TEST.
                is_declarator = previous not in ("", "::") and following in DECLARATOR_ENDS
                is_declarator &= angle_depth == 0
            if is_declarator and token.isidentifier() and token not in KEYWORDS:
                names.add(token)
        return names


def tokenize(text: str) -> list[str]:
    """Returns the tokens of `text`, except comments, literals and preprocessor directives."""
    return [match["token"] for match in TOKEN_PATTERN.finditer(text) if match["token"]]


def parse_statements(tokens: list[str]) -> Iterator[Statement]:
    statement = Statement(())
    depth = 0
    template_depth = 0
    for token in tokens:
        current = statement.tokens
        if depth == 0 and token == "<" and (template_depth or current[-1:] == ["template"]):
            template_depth += 1
        elif template_depth:
            template_depth -= token == ">"
        elif depth == 0 and token == "{" and "namespace" in current:
            name = "".join(current[current.index("namespace"):][1:])
            statement = Statement((*statement.namespaces, name))
        elif depth == 0 and token == "}":
            statement = Statement(statement.namespaces[:-1])
        elif token in "({[":
            if depth == 0:
                current.append(token)
            depth += 1
        elif depth > 0:
            depth -= token in ")}]"
            if depth == 0 and token == "}":
                yield statement
                statement = Statement(statement.namespaces)
            elif current[0] == "enum" and current[1] not in ("class", "struct"):
                yield Statement(statement.namespaces, ["enum", token, ";"])
        else:
            current.append(token)
            if token == ";":
                yield statement
                statement = Statement(statement.namespaces)


@functools.cache
def scan_header(path: Path) -> tuple[set[QualifiedName], list[str]]:
    """Returns the names that `path` declares at namespace scope, and its quoted includes."""
    text = path.read_text()
    names = {
        (["", *statement.get_namespace_names()][-1], name)
        for statement in parse_statements(tokenize(text))
        for name in statement.get_declared_names()
    }
    return names, INCLUDE_PATTERN.findall(text)


@functools.cache
def find_header(include: str, include_directories: tuple[Path, ...]) -> Path | None:
    paths = (directory / include for directory in include_directories)
    return next((path for path in paths if path.is_file()), None)


class Source:
    def __init__(self, path: Path, include_directories: tuple[Path, ...]) -> None:
        text = path.read_text()
        tokens = tokenize(text)
        self.path = path
        self.token_count = len(tokens)
        # A function with `gnu::flatten` would inline all that it calls in the other files too.
        self.needs_own_unit = bool(DIRECTIVE_PATTERN.search(text)) or "flatten" in tokens
        self.using_directives: set[str] = set()
        # The qualifiers under which lookup can find a file-local name.
        self.qualifiers = {""}
        # Maps a name to its alias declaration, which two files may both have, or else to the path.
        self.local_names: dict[str, str] = {}
        for statement in parse_statements(tokens):
            self.add_statement(statement)
        self.used_names: set[QualifiedName] = {
            (qualifier if previous == "::" and qualifier.isidentifier() else "", token)
            for qualifier, previous, token in zip(["", "", *tokens], ["", *tokens], tokens)
            if previous not in (".", "->")
        }
        self.add_header_names(INCLUDE_PATTERN.findall(text), (path.parent, *include_directories))

    def add_statement(self, statement: Statement) -> None:
        tokens = statement.tokens
        self.qualifiers.update(statement.get_namespace_names())
        if tokens[:2] in (["using", "namespace"], ["using", "enum"]):
            if not tokens[-2].endswith("literals"):
                self.using_directives.add("".join(tokens))
                self.qualifiers.add(tokens[-2])
        elif statement.is_file_local():
            for name in statement.get_declared_names():
                is_alias = tokens[0] in ("using", "namespace") and "(" not in tokens
                is_shareable = is_alias and name not in self.local_names
                self.local_names[name] = "".join(tokens) if is_shareable else str(self.path)
                self.needs_own_unit |= name in IMPLICITLY_CALLED_NAMES

    def add_header_names(self, includes: list[str], include_directories: tuple[Path, ...]) -> None:
        visited = set()
        while includes:
            header = find_header(includes.pop(), include_directories)
            if header and header not in visited:
                visited.add(header)
                names, nested_includes = scan_header(header)
                self.used_names |= names
                includes += nested_includes

    def get_names_exposed_to(self, other: "Source") -> set[str]:
        return {
            name
            for name, declaration in self.local_names.items()
            if other.local_names.get(name) != declaration
            and any((qualifier, name) in other.used_names for qualifier in self.qualifiers)
        }

    def conflicts_with(self, other: "Source") -> bool:
        return (
            self.needs_own_unit
            or other.needs_own_unit
            or self.using_directives != other.using_directives
            or bool(self.get_names_exposed_to(other) or other.get_names_exposed_to(self))
        )


def partition_sources(sources: list[Source], max_token_count: int) -> list[list[Source]]:
    """Adds each source to the first group that has capacity and no conflict with it."""
    groups: list[list[Source]] = []
    for source in sources:
        for group in groups:
            token_count = sum(member.token_count for member in [source, *group])
            if token_count <= max_token_count and not any(map(source.conflicts_with, group)):
                group.append(source)
                break
        else:
            groups.append([source])
    return groups


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target_file", type=Path)
    parser.add_argument("--include-directories", type=Path, nargs="+", required=True)
    parser.add_argument("--max-token-count", type=int, required=True, help="of one group")
    options = parser.parse_args()
    for line in options.target_file.read_text().splitlines():
        target, *paths = line.split(";")
        sources = [Source(Path(path), tuple(options.include_directories)) for path in paths]
        for group in partition_sources(sources, options.max_token_count):
            if len(group) > 1:
                members = " ".join(f"[[{source.path}]]" for source in group)
                print(f"skylease_add_unity_group({target} {members})")


if __name__ == "__main__":
    main()

"""What a check found, and how it is printed."""

from collections import Counter
from dataclasses import dataclass, field

MAX_EXAMPLES = 5


@dataclass
class Finding:
    """A check passes only if it found no violation and its count named `needs` is above zero."""

    name: str
    needs: str
    counts: Counter[str] = field(default_factory=Counter)
    violations: int = 0
    examples: list[str] = field(default_factory=list)

    def count(self, what: str, amount: int = 1) -> None:
        self.counts[what] += amount

    def violate(self, example: str) -> None:
        self.violations += 1
        if len(self.examples) < MAX_EXAMPLES:
            self.examples.append(example)

    @property
    def verdict(self) -> str:
        if self.violations:
            return "fail"
        return "pass" if self.counts[self.needs] else "untested"

    @property
    def summary(self) -> str:
        parts = [f"{what}: {amount:,}" for what, amount in self.counts.items() if amount]
        if self.violations:
            parts.insert(0, f"violations: {self.violations:,}")
        elif self.verdict == "untested":
            parts.insert(0, f"no {self.needs}")
        return "; ".join(parts)

    def as_json(self) -> dict[str, object]:
        return {
            "name": self.name,
            "verdict": self.verdict,
            "detail": ". First: ".join([self.summary, *self.examples[:1]]),
            "counts": dict(self.counts),
            "violations": self.violations,
            "examples": self.examples,
        }


@dataclass(frozen=True)
class Report:
    """The five promises in order, and the checks of what else the documents claim."""

    promises: list[Finding]
    others: list[Finding]

    @property
    def failed(self) -> bool:
        return any(finding.violations for finding in self.promises + self.others)

    def as_json(self) -> dict[str, object]:
        return {
            "failed": self.failed,
            "promises": [{"promise": n, **finding.as_json()} for n, finding in enumerate(self.promises, 1)],
            "others": [finding.as_json() for finding in self.others],
        }

    def as_text(self) -> str:
        lines = []
        for number, finding in enumerate(self.promises + self.others, 1):
            label = f"{number} {finding.name}" if number <= len(self.promises) else f"  {finding.name}"
            lines.append(f"{label:<18} {finding.verdict:<8}  {finding.summary}")
            lines.extend(f"    ! {example}" for example in finding.examples)
        return "\n".join(lines)

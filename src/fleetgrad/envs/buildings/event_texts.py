"""The closed grammar for an events column without a role, such as a note or a name.

Invariant: a column is harmless only if the grammar explains it. A word outside the grammar may cancel an
event, in any language. See journal/decisions/free-text-in-events.md.
"""

import re
from collections.abc import Sequence

NOTE_COLUMN = re.compile(r"(.*_)?(notes?|comments?|remarks?|description|reason)")
ID_COLUMN = re.compile(r".*(id|index|number|priority)")
_UUID_OR_TEMPERATURE = re.compile(r"[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}|\d ?°? ?[cf]\b")
_EVENT_WORD = re.compile(
    r"([a-z]{0,3}\d+)+[a-z]{0,2}|[a-e]|(event|call|alert|peak|price|temperature|hour)s?"
    r"|the|of|in|on|at|by|for|and|due|to|with|first|second|third|last|final|new|very|manual|automatic"
    r"|dr|cpp|ptr|eea|iso|tso|dso|caiso|ercot|miso|nyiso|pjm|spp|utility|operator|grid|system|network|market"
    r"|demand|response|load|shed|control|curtailment|dispatch|dispatched|called|completed|confirmed|critical"
    r"|emergency|economic|reliability|capacity|shortage|constraint|congestion|stress|flex|conservation|appeal"
    r"|time|rebate|pricing|saver|savings?|program|programme|pilot|season|level|stage|high|maximum|extreme|record"
    r"|spike|generation|heat|wave|heatwave|hot|hotter|hottest|humid|cold|snap|weather|advisory|warning|day"
    r"|morning|afternoon|evening|january|february|march|april|june|july|august|september|october|november"
    r"|december"
)
"""No sequence of these words says that an event did not take place."""


def find_unexplained_text(name: str, texts: Sequence[str]) -> str | None:
    """Return a cell that may switch its row off, or None. `name` is the column's normalized name.

    Outside a note, the words that all of several rows share select none of them, and a cell without a word,
    such as `0` or an empty one, is a flag unless the column identifies the rows.
    """
    cells = [_UUID_OR_TEMPERATURE.sub("0", text.casefold()) for text in texts]
    words = [set(re.findall(r"\w*[^\W\d]\w*|[^\w\s.,:;/()#°%-]", cell.replace("_", " "))) for cell in cells]
    is_note = NOTE_COLUMN.fullmatch(name)
    shared_words = set.intersection(*words) if len(texts) > 1 and not is_note else set()
    may_repeat = ID_COLUMN.fullmatch(name) and texts.count("0") <= 1
    is_identifier = all(text[:1].isalnum() for text in texts) and (
        may_repeat or len(set(texts)) == len(texts)
    )
    needs_word = not is_note and not is_identifier and len(set(texts)) > 1
    for text, row_words in zip(texts, words, strict=True):
        if (needs_word and not row_words) or not all(map(_EVENT_WORD.fullmatch, row_words - shared_words)):
            return text
    return None


def describe_unexplained_text(name: str, text: str) -> str:
    return (
        f"the events' column {name} may select devices or cancel an event, as in {text[:80]!r}, but is not "
        f'applied. Use a `status` column or a label, and set ignored_columns = ["{name}"] in events_format'
    )

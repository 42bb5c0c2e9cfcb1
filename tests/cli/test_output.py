from fleetgrad.cli.output import print_result


def test_long_table_has_one_whole_line_for_each_row(capsys):
    rows = [{"name": f"[bold]{index}", "score": 0.5, "digest": "f" * 200} for index in range(1000)]
    print_result({"version": 1, "submissions": rows}, as_json=False)
    lines = [line.split() for line in capsys.readouterr().out.splitlines()]
    assert lines[-1002:-1000] == [["submissions"], ["name", "score", "digest"]]
    assert lines[-1000:] == [[row["name"], "0.5", row["digest"]] for row in rows]
